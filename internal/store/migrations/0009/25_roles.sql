CREATE TABLE cleave.shared_roles (role oid PRIMARY KEY, in_first oid NOT NULL);
