# Other login modules overruled Twinlog's

- **How it showed.** Behind Artemis's guest module, a user with no roles got the guest's. Behind a `required` module, every device was refused, and nothing said why.
- **Cause.** JAAS stops at the first `sufficient` module that accepts, and fails if an earlier `required` one has failed. The manual said only that other modules may stand beside this one.
- **Fix.** `LoginModuleOrder` reads the domains of the broker and of its acceptors as the plugin starts. A wrong order stops the broker's start, and the error names the module, the harm and the remedy. A guest module behind ours is wrong too unless ours is `sufficient`, since both then add their roles.
- **Cost.** A broker that wants two modules to pass, such as a certificate and a password, must name Twinlog's first. An acceptor that is added to a running broker is not checked.
- **Test.** `LoginModuleOrderTest`, whose seven wrong orders all started without the fix.
