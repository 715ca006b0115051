# Under overload, nodes spent a quarter of their time on refusing reads

- **How it showed.** `CollapseTest` with `-Dseed=5` answered 0.81 and 0.86 of the peak of scans on any node. Other seeds hid it, since their clients began on one or two nodes, which lowered the peak.
- **Cause.** Credit covers only the calls for the lock manager. A client avoided a node for 500 ms after a late read, and then sent it every read again. So the nodes received and refused seven reads for each that they ran, and ran calls for 69% of their time.
- **Fix.** After a late read, `ReadWindow` allows a connection half as many reads as it answered during that one's flight. Each quick answer adds one. The other reads go to the next node, and at last into the client's queue for the lock manager. The nodes now run calls for 89% of their time, and the shares are 1.05 and 1.01.
- **What failed.** With the window alone, a call still took 250 ms two seconds after the overload. The lock manager was serving the last of the client's queue, and new reads waited behind that. They now go to a follower while the queue begins with a read.
- **Cost.** Four bytes for each call. A node that answered fewer than 32 reads during the late one is avoided, as before.
- **Test.** `CollapseTest`, with `SPREAD_READS`, whose peak uses all nodes in every seed.
