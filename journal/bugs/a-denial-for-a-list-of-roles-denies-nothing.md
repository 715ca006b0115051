# A denial for a list of roles denied nothing

`permissions deny x --role a,b` reported success. It wrote a rule for the one role `a,b`, which no user can have.

**Fix.** `--role` refuses a comma.

**Test.** `SubjectOptionsTest`.
