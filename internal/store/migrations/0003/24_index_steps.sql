-- The changes to indexes that routers are making a store at a time. Package indexstep has the rest.
CREATE TABLE cleave.index_steps (
    id       bigint PRIMARY KEY,
    relation text   NOT NULL,
    kept     text[] NOT NULL             -- the table's earlier indexes, but for one that the step drops
);
