# `--where a==b` counted nothing

- **Found by** an independent test of the clients and watches.
- **How it showed.** `count --where 'value==east'` and `'value<>east'` printed a wrong count, and exited with 0.
- **Cause.** The operator's second sign was taken for the start of the value.
- **Fix.** Operators of other languages are refused, with the list of the right ones.
- **Cost.** A value that begins with such a sign must be given in a JSON object.
- **Test.** The filters in `ClientCommandsTest`.
