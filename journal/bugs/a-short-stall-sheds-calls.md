# A short stall had calls refused long before their deadlines

- **Who found it.** An independent test of failovers in 0.8.0.
- **How it showed.** A node took in a third of the calls for 2.5 s. Calls were then refused with over nine tenths of their timeout left.
- **Cause.** `LoadShedder` counted fixed seconds in which the queue had grown, and a shorter stall can touch three. The count also went on across a failover.
- **Fix.** The queue must also have reached a new height three seconds after it was last short, or after the client last attached. The first attempt asked for that anew whenever refusals had shortened the queue, and `CollapseTest` failed for reads. So an overload, once shown, holds for as long as the counted seconds go on.
- **Cost.** A real overload is noticed up to a second later.
- **Test.** `LoadShedderTest`
