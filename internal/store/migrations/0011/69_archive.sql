CREATE TABLE cleave.backups (
    stanza       text  NOT NULL DEFAULT '',
    repositories int[] NOT NULL DEFAULT '{}',
    trouble      text  NOT NULL DEFAULT ''
);
INSERT INTO cleave.backups DEFAULT VALUES;
