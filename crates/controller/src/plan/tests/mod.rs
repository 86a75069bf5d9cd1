mod alerts;
mod budgets;
mod deliveries;
mod growth;
mod holds;
mod limits;
mod model;
mod policies;
mod random;
mod rig;
mod sizes;
mod speaker;
mod speakers;
mod starts;
mod withdrawals;

const A: &str = "10.0.1.0/24";
const B: &str = "10.0.2.0/24";
const C: &str = "10.0.3.0/24";
