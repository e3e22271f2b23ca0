CREATE TABLE cleave.shared_roles (role oid PRIMARY KEY);
