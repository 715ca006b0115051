# A node's JVM flags broke the commands beside it

- **How it showed.** In a container that set `TWINLOG_JAVA_OPTS`, a JMX port or another collector kept every command from starting, and `-Xlog:gc` went into an export. Flags after the first line were dropped.
- **Cause.** One variable served nodes and commands, and `read` stops at a line's end.
- **Fix.** A node gets every line. Other commands get only its system properties, which say where the temporary folder and the hosts are, but not those of JMX. The load generators also keep its heap sizes, as the manual of 0.5.0 showed. `TWINLOG_CLIENT_JAVA_OPTS` is for commands.
- **Cost.** None.
- **Test.** `LauncherScriptTest`
