# A tenant could fill a broker's heap with topics

A credential with `manage:mqtt/acme` gave each of its users four topics of 120,000 characters, within its own `acme/#`. Each user that then connected took 24 MB of the broker's heap, and twelve took 303 MB. All tenants share that broker.

**Cause.** Only the number of a subject's topics had a limit, beside the size of a row. A broker holds each level as a string, which is 25 bytes for a character if the levels are short.

**Fix.** A tenant's credential cannot take a subject past 16,384 characters of topics, which is at most 400 KB. The tenant's limit on connections then bounds the whole. An operator has no such limit.

**Test.** `ManagementTest.aTenantCannotFillTheBrokersWithTopics`.
