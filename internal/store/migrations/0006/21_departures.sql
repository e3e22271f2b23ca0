CREATE TABLE cleave.departures (
    version   bigint NOT NULL,
    group_id  int    NOT NULL,
    relations oid[]  NOT NULL,
    readers   int[]  NOT NULL
);
