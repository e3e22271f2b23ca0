CREATE TABLE cleave.standby_roles (role oid PRIMARY KEY, own boolean NOT NULL, streamed boolean NOT NULL);
