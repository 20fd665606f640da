package dev.payoutdb.server.gateway;

import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;

/** Creates one kind of bank adapter. Implementations are found on the class path by {@link ServiceLoader}. */
public interface BankProviderFactory {
    /** Returns the name by which a deployment selects this adapter. */
    String getName();

    /** Creates an adapter that connects in the background and runs its callbacks on {@code loop}. */
    BankProvider createProvider(BankProviderConfig config, EventLoop loop);

    /** Creates the adapter that {@code config} names. */
    static BankProvider openProvider(BankProviderConfig config, EventLoop loop) {
        List<String> names = new ArrayList<>();
        for (BankProviderFactory factory : ServiceLoader.load(BankProviderFactory.class)) {
            if (factory.getName().equals(config.adapter())) {
                return config.adapter().equals(BankProviderConfig.DEFAULT_ADAPTER)
                        ? factory.createProvider(config, loop)
                        : new GuardedBankProvider(
                                adapterLoop -> factory.createProvider(config, adapterLoop), config.limits(), loop);
            }
            names.add(factory.getName());
        }
        throw new IllegalArgumentException(
                "No bank adapter has name=%s. The class path has %s.".formatted(config.adapter(), names));
    }
}
