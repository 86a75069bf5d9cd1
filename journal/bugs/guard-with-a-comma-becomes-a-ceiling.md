# A guard with a comma became a ceiling

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Under the manual's own header, the row `P,acme,101,102` gave the guard 101 and a ceiling of 102 bit/s, so calm was an attack. Ranges, and `1,5 G`, lost their second halves too.

**Cause.** The search for split numbers looked only at bare numbers before a column that is not read.

**Fix.** Each column says whether two fields would be one of its values. Such a pair is refused if the second is not read, if the row leaves off fields, or if the second has three digits or is the number of a router in the roster.

**What did not work.** Three earlier fixes each matched the reported row, and not what the column can hold. Refusing every such pair would refuse clean rows such as `3,4000000`. I took the refusal of a rate with a leading zero for dead, and removed it with its test. The next tester read `10,000M` as 10, so it is back. That tester also showed that `init` now refused the output of `guards` with a floor of 500, which is therefore written as `0.5k`.

**Cost.** In a file with commas, a rate of three digits after a guard must be written as `0.5k`, and so must one that is a router's number. Only the roster tells `1001,1002` from a guard and a rate.

**Test.** `names_the_line_and_the_cause_of_a_bad_row`, of the prefix list.
