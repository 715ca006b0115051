# Aedes dropped a message that another had overtaken

**How it showed.** A monitor subscribed to `#` and `$SYS/#`. It got a retained alarm, but not the acknowledged empty message that cleared it. Without the adapter it got both.

**Cause.** Aedes numbers each message as it is published, and remembers for each client the highest number that it has delivered. It takes any lower number for a repeat, which is how a message that matches two filters arrives once.
A message waits for the store between its number and its delivery. The adapter's notice of the clearing had a later number and no wait, so it went first.

The notice was only one of a kind. The adapter also publishes when it stamps a session, sweeps up a will or meets another broker. Its conditional writes make a message with stored subscribers slower than one without, so one client's message can overtake another's.

**Fix.** A message with a lower number is a repeat only if that client was offered the same one since the last microtask. Aedes offers all the matches of one message without a pause, so that test is exact. See `overtaken-messages.js`.

| option | why not |
| --- | --- |
| Publish the notice after the clearing | It still overtakes every other message that is waiting |
| Give the adapter's notices a broker ID of their own | The store publishes the stamps, and the slower writes remain |
| Drop only a number equal to the last | A hook that publishes between two matches would make a message arrive twice |

**Cost.** One microtask for each client in each turn that delivers to it. An overtaken message arrives after the one that passed it, [unless one client sent both](aedes-reorders-a-clients-messages.md).

**Test.** The first three of `adapters/test/messages.test.js`. The third passed before the fix, and rules out the last option.
