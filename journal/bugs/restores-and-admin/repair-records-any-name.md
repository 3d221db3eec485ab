# A client could put any operator's name on a repair

**Found by** a model, in review.

**How it showed.** A client with a token from `token --operator` sent `apply_repairs` with another name in `operator`. `object show` and the transfer log then named that person.

**Cause.** Only `repair apply` filled the field from the certificate. Servers do not know which certificate has signed a client's token.

**Fix.** The gateway, which does, overwrites the field with that certificate's holder. It encodes every action of an operator again, so a repeated `kind` cannot hide the action from it.

**Test.** `a_repair_from_a_client_records_the_holder_of_its_certificate`.

**Cost.** One more parse of each action of an operator.

**Limit.** A program with an operator's certificate that speaks the nodes' protocol, as `Cluster::run_operator_action` does, passes no gateway. It can name anyone, just as it can send a repair without a record.
