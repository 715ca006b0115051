# What a prepared transaction costs the lock manager and the client

**Result.** The aim was to halve the lock manager's CPU for a transaction, to bring the client and driver from 5.3 to 3.5 µs, and to hold 70% of the rate with 1,000 clients. All three are missed.
Programs are not compiled, because the profile leaves too little for a compiler to gain.

## The lock manager

The wave flat out at 876,000 a second, nine nodes and the driver on 32 cores. The lock manager took 5.9 µs a transaction, and its workers 4.2 µs of that.

| share of the workers' time | for |
| --- | --- |
| 29% | Reading and writing rows in the tables and the cache |
| 14% | Loading rows ahead: cache misses |
| 11% | The kernel |
| 9% | Building and hashing keys. Two fifths of that is one cache miss, on the frame's own buffer |
| 8% | **Walking the plan**: steps, operands, conditions, new rows and results |
| 5% | Spinning at the gate |
| 5% | Decoding and checking calls |

Generated classes or a flatter plan could remove only the fifth row and a part of the fourth, which is about a tenth of the workers' time. Generated classes would also be cold on a new lock manager.
Neither was built. The one change here is that text arguments are checked eight bytes at a time, which was 1%.

## The client and the driver

Of 4.4 µs, 2.6 were the driver's lanes and 1.8 the client's event threads. A fifth of the lanes' time was their waking. Over a third of the event threads' time was single cache misses, on calls that another core had just written.

These went in together: the event thread loads 32 new calls, or 16 answered ones, before it uses any; busy lanes wake every 0.5 ms instead of 0.25; and a thread with over 32 sockets lets a
link that is owed an answer gather calls for up to 3 ms. `bench measure peak --seconds 6`, before and after in turn, on a separate machine of 32 cores. The host's other tenants slowed the first pair.

| | before | after |
| --- | --- | --- |
| Nine clients, thousands a second | 511, 784, 924 | 779, 849, 884 |
| Client and driver, µs | 7.4, 5.4, 4.5 | 4.8, 4.7, 4.5 |
| 1,000 clients, thousands a second | 254, 293, 323 | 259, 342, 337 |
| Client and driver, µs | 26, 24, 23 | 24, 20, 20 |

With nine clients the difference is within the noise. With 1,000 the client and driver cost about a tenth less, and the rate is 33 to 40% of that with nine.
There a transaction costs the nodes 55 µs and not 24. Flat out the driver keeps only four calls open for each of 1,000 clients, so few calls can share a write.
