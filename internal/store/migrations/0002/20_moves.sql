-- A move changes triggers without holding writers, so a stand-in passes through stages.
CREATE TABLE cleave.mould ();
DROP FUNCTION cleave.stand_in, cleave.restore_key, cleave.list_stand_ins, cleave.switch_native_triggers, cleave.drop_key_functions,
    cleave.key_attach_template;
ALTER TABLE cleave.stand_ins ALTER since DROP NOT NULL, ADD stage int NOT NULL DEFAULT 0, ADD changed bigint;
UPDATE cleave.stand_ins SET stage = 4 WHERE installed;
ALTER TABLE cleave.stand_ins DROP installed;

-- A copy is emptied a table at a time.
DROP FUNCTION cleave.abandon_load, cleave.empty_copy;

-- A chunk's length follows the limit on rows.
ALTER TABLE cleave.chunks ADD units int NOT NULL DEFAULT 1;

-- A flip may fail slow writers.
ALTER TABLE cleave.authority ADD evicting boolean NOT NULL DEFAULT false;
