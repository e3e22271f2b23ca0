-- A table keeps out the snapshots from before it arrived, also once its move has ended.
ALTER TABLE cleave.authority ADD opened bigint;
