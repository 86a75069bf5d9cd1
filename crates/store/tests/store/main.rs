mod backups;
mod crashes;
mod damage;
mod formats;
mod history;
mod holes;
mod search;
mod server;
