# Crossing orders cancelled each other

- **Found by** an independent test, run by a model.
- **It showed** as no route after two accepted orders to divert one prefix.
- **Cause.** The zones logged them in opposite order, and the hub marked each as ended by the other.
- **Fix.** All zones rank orders by the hub's stamp. See [orders across zones](../orders-across-zones.md), also for the cost.
- **Test.** `every_three_orders_have_one_result_in_every_order_of_arrival`.
