ALTER TABLE cleave.authority ADD declined bigint;
DROP FUNCTION IF EXISTS cleave.take_over, cleave.evict_relay;
