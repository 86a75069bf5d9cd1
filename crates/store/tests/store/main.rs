mod backups;
mod crashes;
mod damage;
mod formats;
mod history;
mod search;
mod server;
