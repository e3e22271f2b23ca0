CREATE TABLE cleave.slots (
    name      name   PRIMARY KEY,
    plugin    name   NOT NULL,
    confirmed pg_lsn NOT NULL,
    timeline  text   NOT NULL,
    routed    boolean
);
CREATE TABLE cleave.whole_publications (publication oid PRIMARY KEY);
CREATE TABLE cleave.listed_schemas (
    publication oid,
    schema      oid,
    only_group  int,
    gone        int[] NOT NULL DEFAULT '{}',
    added       oid[] NOT NULL DEFAULT '{}',
    PRIMARY KEY (publication, schema)
);
