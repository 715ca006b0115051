# Any user can take another's client ID, and keys are not salted

An independent test with real brokers noted both. Neither breaks a promise, so neither has a test: MQTT gives an ID to whoever asks last, and the manual asks for long random keys. Both are in the README's known issues. An interceptor can tie IDs to users, since it is asked before the ID is taken.
