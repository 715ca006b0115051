# A console login is checked by the JVM's oldest broker

**Open.** Found by a review.

**How it shows.** Two brokers in one JVM use tables of the same name in different clusters. A login with no connection goes by the older one's users.

**Cause.** JAAS tells the login module nothing of the broker.

**Why it is open.** The module would have to refuse such logins when the clusters differ. That has not been built.
