-- A store notes the DDL that its event triggers see.
CREATE TABLE cleave.witnessed (writer xid);
