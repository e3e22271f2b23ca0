SELECT cleave.add_guard_method(original) FROM cleave.guard_methods;
