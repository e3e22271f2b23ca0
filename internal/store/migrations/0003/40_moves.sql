-- A copy is compared again after a schema change or a reload, and so is each one that an earlier version made.
CREATE TABLE cleave.doubts (relation oid, stamp bigint DEFAULT nextval('cleave.stamps'), PRIMARY KEY (relation, stamp));
INSERT INTO cleave.doubts (relation) SELECT relation FROM cleave.captured;

-- A copy starts again if the follower's table is rewritten.
ALTER TABLE cleave.loads ADD own_filenode oid NOT NULL DEFAULT 0;
UPDATE cleave.loads SET own_filenode = coalesce(pg_relation_filenode(relation), 0);

-- A move has not ended until both stores are tidy.
CREATE TABLE cleave.leftovers (
    group_id int,
    store    text,
    stamp    bigint NOT NULL DEFAULT nextval('cleave.stamps'),
    PRIMARY KEY (group_id, store)
);

-- GRANT and REVOKE take turns with the relay's changes to the catalog.
CREATE TABLE cleave.catalog_turns ();
