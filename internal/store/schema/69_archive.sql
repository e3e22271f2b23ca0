-- How restore points are doing. The first store keeps the count for all.
CREATE TABLE cleave.restore_points (
    tried    timestamptz NOT NULL DEFAULT '-infinity', -- whoever raises it takes the next
    made     timestamptz,                              -- the moment of the last that can be restored
    failure  text        NOT NULL DEFAULT '',          -- of the last try
    restored text        NOT NULL DEFAULT '',          -- the restore that this store comes from
    archive  text        NOT NULL DEFAULT ''           -- that has the last point; format 11 did not say
);
INSERT INTO cleave.restore_points DEFAULT VALUES;

-- What a managed store's primary knows of its archive. It is here so that every later primary knows it too.
CREATE TABLE cleave.backups (
    stanza       text  NOT NULL DEFAULT '',
    repositories int[] NOT NULL DEFAULT '{}', -- that have had the stanza
    trouble      text  NOT NULL DEFAULT ''    -- at the last check
);
INSERT INTO cleave.backups DEFAULT VALUES;
